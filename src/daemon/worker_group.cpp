#include "daemon/worker_group.hpp"

#include <pthread.h>

#include "io/tcp_connections.hpp"

namespace rankcast {

WorkerGroup::WorkerGroup(ListenSockets sockets, TlsContext tls_context) {
  for (UdpSocket& socket : sockets.udp_sockets) loops_.emplace_back().add_socket(std::move(socket));
  for (size_t index = 0; index < sockets.tcp_listeners.size(); ++index) {
    if (!default_tls_context_) default_tls_context_ = make_server_tls_context();
    if (!tls_context) tls_context = default_tls_context_;
    loops_[index].get_tcp_connections().start_listening(std::move(sockets.tcp_listeners[index]), tls_context);
  }
}

void WorkerGroup::set_tls_context(TlsContext context) {
  if (!context) context = default_tls_context_;
  post_to_all(
      [this, context](size_t index) { loops_[index].get_tcp_connections().set_server_context(context); });
}

void WorkerGroup::start_threads(const std::function<Node&(size_t worker_index)>& get_node) {
  for (size_t index = 0; index < loops_.size(); ++index) {
    threads_.emplace_back([this, index, get_node] {
      ::pthread_setname_np(::pthread_self(), fmt::format("rankcast-{}", index).c_str());
      loops_[index].run_node(get_node(index));
      loops_[index].set_send_threads(0);  // Their tasks hold memory of the node.
    });
  }
}

void WorkerGroup::stop_threads() {
  for (size_t index = 0; index < threads_.size(); ++index) loops_[index].request_stop();
  threads_.clear();
}

void WorkerGroup::post_to_all(const std::function<void(size_t worker_index)>& task) {
  for (size_t index = 0; index < loops_.size(); ++index) {
    loops_[index].post_task([task, index](TimePoint /*now*/) { task(index); });
  }
}

}  // namespace rankcast
