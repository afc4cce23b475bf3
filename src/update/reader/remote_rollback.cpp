#include "update/reader/remote_rollback.hpp"

#include "content/name_record.hpp"
#include "tree/delta_codec.hpp"
#include "tree/rollback_delta.hpp"

namespace rankcast {

void RemoteRollback::look_up_content(
    const std::string& name, const std::function<void(const std::shared_ptr<const Manifest>&)>& handler,
    LookupKind kind) {
  const auto [entry, is_new] = contents_.try_emplace(name);
  if (entry->second || (!is_new && kind == LookupKind::kOptional) || !validate_name(name)) {
    handler(entry->second);
    return;
  }
  const auto handle_record = [handler, &content = entry->second](TimePoint /*now*/,
                                                                 const RecordPointer& record) {
    if (record) content = share_manifest(record);
    handler(content);
  };
  FetchOutputListener& listener = fetcher_->get_listener();
  kind == LookupKind::kRequired ? listener.look_up_required_name(name, handle_record)
                                : listener.look_up_name(name, handle_record);
}

void RemoteRollback::fetch_waypoints(const RecordLocation& location, const WaypointHandler& handler,
                                     LookupKind kind) {
  const auto fetch_record = [=, this](const std::shared_ptr<const Manifest>& content) {
    WaypointRecord& record = records_[location.name];
    if (!content || record.pack.content) {
      handler(record.waypoints);
      return;
    }
    record.pack = {.content = content, .key = location.key, .is_optional = true};
    const auto parse_record = [&record](size_t /*index*/, ByteSpan bytes) {
      return parse_waypoints(bytes).map([&](const auto& waypoints) { record.waypoints = waypoints; });
    };
    fetcher_->fetch_frames({{&record.pack, {0, content->size_bytes}}}, parse_record,
                           [handler, &record](TimePoint /*now*/) { handler(record.waypoints); });
  };
  look_up_content(location.name, fetch_record, kind);
}

void RemoteRollback::find_delta(const Pack& target, const VersionIdentity& source,
                                const DeltaHandler& handler) {
  const std::string name = get_rollback_name(get_reference(*target.content), source);
  const ReleaseKey key = derive_rollback_key(target, source);
  look_up_content(name, [=, this](const std::shared_ptr<const Manifest>& content) {
    const auto [entry, is_new] = deltas_.try_emplace(name);
    RollbackDelta& delta = entry->second;
    const auto report = [handler, &delta](TimePoint /*now*/) { handler(delta.footer ? &delta : nullptr); };
    if (!content || !is_new) {
      report({});
      return;
    }
    delta.pack = {.content = content, .key = key, .is_optional = true};
    delta.raw_pack = {.content = content, .is_raw = true, .is_optional = true};
    const auto parse_footer = [&delta](size_t /*index*/, ByteSpan bytes) {
      return parse_tree_footer(bytes, delta.pack.content->size_bytes).map([&](const TreeFooter& footer) {
        delta.footer = footer;
      });
    };
    fetcher_->fetch_frames({{&delta.raw_pack, get_footer_range(content->size_bytes)}}, parse_footer, report);
  });
}

// The index of a delta is a patch to the encoded index of its target, which is empty for a plain file.
void RemoteRollback::fetch_delta_index(const Destination& destination, const VersionIdentity& source,
                                       const DeltaHandler& handler) {
  find_delta(*destination.pack, source, [=, this](RollbackDelta* delta) {
    if (delta == nullptr || delta->index) {
      handler(delta);
      return;
    }
    const auto target_index = std::make_shared<Bytes>();
    const auto keep_target_index = [target_index](size_t /*index*/, ByteSpan bytes) {
      target_index->assign(bytes.begin(), bytes.end());
      return Result<>();
    };
    const auto parse_index = [=](size_t /*index*/, ByteSpan patch) {
      if (destination.index != nullptr) *target_index = encode_tree_index(*destination.index);
      return apply_patch(patch, *target_index).and_then(parse_tree_index).map([&](TreeIndex index) {
        delta->index = std::move(index);
      });
    };
    std::vector<FrameRequest> requests;
    if (destination.index_frame.size_bytes > 0)
      requests.push_back({destination.pack, destination.index_frame});
    fetcher_->fetch_frames(requests, keep_target_index, [=, this](TimePoint /*now*/) {
      if (!requests.empty() && target_index->empty()) {
        handler(nullptr);
        return;
      }
      fetcher_->fetch_frames({{&delta->pack, delta->footer->index_frame}}, parse_index,
                             [=](TimePoint /*now*/) { handler(delta->index ? delta : nullptr); });
    });
  });
}

void RemoteRollback::extend_route(const RollbackRoute& route, const Destination& destination,
                                  const VersionIdentity& source, const RouteHandler& handler) {
  const auto append_delta = [route](const RollbackDelta* delta) {
    RollbackRoute longer_route = route;
    longer_route.deltas.push_back(delta);
    return longer_route;
  };
  const auto pass_waypoint = [=, this](const std::vector<Waypoint>& waypoints) {
    if (waypoints.empty() || route.deltas.size() + 1 >= kMaxRouteDeltaCount) {
      handler(std::nullopt);
      return;
    }
    const Waypoint& waypoint = waypoints.front();
    fetch_delta_index(
        {&waypoint.pack, waypoint.index_frame}, source, [=, this, &waypoint](const RollbackDelta* delta) {
          delta != nullptr ? extend_route(append_delta(delta), destination, waypoint.identity, handler)
                           : handler(std::nullopt);
        });
  };
  fetch_delta_index(destination, source, [=, this](const RollbackDelta* delta) {
    delta != nullptr ? handler(append_delta(delta))
                     : fetch_waypoints(locate_route_record(*destination.pack, source), pass_waypoint);
  });
}

void RemoteRollback::find_route(const VersionIdentity& installed, const TreeIndex* target_index,
                                const RouteHandler& handler) {
  extend_route({}, {.pack = target_, .index = target_index}, installed, handler);
}

void RemoteRollback::find_route_to_base(const VersionIdentity& installed, const RouteHandler& handler) {
  fetch_waypoints(locate_bases_record(*target_),
                  [=, this](const std::vector<Waypoint>& bases) { try_bases(bases, installed, handler); });
}

void RemoteRollback::try_bases(std::span<const Waypoint> bases, const VersionIdentity& installed,
                               const RouteHandler& handler) {
  if (bases.empty()) {
    handler(std::nullopt);
    return;
  }
  const Waypoint& base = bases.front();
  extend_route({.base = base.identity}, {&base.pack, base.index_frame}, installed,
               [=, this](const std::optional<RollbackRoute>& route) {
                 route ? handler(route) : try_bases(bases.subspan(1), installed, handler);
               });
}

}  // namespace rankcast
