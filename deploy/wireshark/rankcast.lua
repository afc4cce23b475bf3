-- Wireshark dissector for version 2 of the rankcast protocol, which docs/protocol.md specifies.
-- It decodes UDP port 6363, and any other conversation whose handshake is in the capture.

local protocol = Proto("rankcast", "rankcast")

local DEFAULT_PORT = 6363
local HEADER_BYTES = 5
local WIRE_VERSION = 2
local MIN_HELLO_BYTES = 39
local SLICE_BYTES = 1171
local CHECKSUM_BYTES = 4
local GMAC_BYTES = 16
local STREAM_WINDOW_CHUNKS = 256
local HELLO, CHALLENGE, CONFIRM, REFUSAL, RESET, CONTROL, DATA = 1, 2, 3, 4, 5, 6, 0x80
local TLS_REQUEST, TLS_REPLY, ADDRESS_CHALLENGE = 7, 8, 9
local REDIRECT_REASON = 4

local PACKET_TYPES = {
  "Hello", "Challenge", "Confirm", "Refusal", "Reset", "Control", "TLS request", "TLS reply", "Address challenge",
  [DATA] = "Data",
}
local FRAME_TYPES = { [0] = "Content", "Interest", "Cancel", "Loss report", "Waiting", "Ready", "Nack" }
local ROLES = { [0] = "client", "router", "origin", "publisher" }
local CHANNELS = { [0] = "routing", "directory", "publish", "integrity", "prefetch", "discovery", [7] = "read position",
  [8] = "rollout", [10] = "service", [11] = "entitlement" }
local PARAMETERS = { "max_open_interests", "idle_timeout", "accepts_redirect", "accepts_demand" }
local REFUSAL_REASONS = { [0] = "unsupported version", "overloaded", "invalid cookie", "invalid identity",
  "redirect" }
local NACK_REASONS = { [0] = "no route", "not closer", "overloaded", "unavailable", "invalid", "cancelled" }

local fields = {}
local function define_field(constructor, name, ...)
  fields[name] = constructor("rankcast." .. name, ...)
end

define_field(ProtoField.uint8, "type", "Packet type", base.DEC, PACKET_TYPES)
define_field(ProtoField.uint32, "token", "Session token", base.HEX)
define_field(ProtoField.bytes, "tag", "Tag")
define_field(ProtoField.uint32, "checksum", "Checksum", base.HEX)
define_field(ProtoField.uint24, "timestamp", "Timestamp (4 us units)")
define_field(ProtoField.uint24, "timestamp_echo", "Timestamp echo (4 us units)")
define_field(ProtoField.uint8, "version", "Version")
define_field(ProtoField.bytes, "nonce", "Nonce")
define_field(ProtoField.uint8, "role", "Role", base.DEC, ROLES)
define_field(ProtoField.bytes, "node_id", "Node ID")
define_field(ProtoField.bytes, "cookie", "Cookie")
define_field(ProtoField.bytes, "proof", "Proof")
define_field(ProtoField.uint8, "tls_round", "TLS round")
define_field(ProtoField.bytes, "tls_records", "TLS records")
define_field(ProtoField.uint8, "refusal_reason", "Reason", base.DEC, REFUSAL_REASONS)
define_field(ProtoField.bytes, "referral", "Referral")
define_field(ProtoField.bytes, "address_nonce", "Nonce")
define_field(ProtoField.uint8, "stripe", "Stripe", base.DEC, nil, 0x07)
define_field(ProtoField.bool, "explicit_coefficients", "Explicit coefficients", 8, nil, 0x08)
define_field(ProtoField.bool, "application_limited", "Application-limited", 8, nil, 0x10)
define_field(ProtoField.uint24, "sequence_number", "Sequence number")
define_field(ProtoField.uint16, "request_id", "Request ID")
define_field(ProtoField.uint32, "seed", "Coefficient seed")
define_field(ProtoField.bytes, "coefficients", "Coefficients")
define_field(ProtoField.bytes, "payload", "Slice")
define_field(ProtoField.uint64, "packet_number", "Packet number")
define_field(ProtoField.uint64, "flags", "Flags", base.HEX)
define_field(ProtoField.bool, "queued_data", "Data is queued")
define_field(ProtoField.bool, "busy", "The sender is short of CPU time")
define_field(ProtoField.bool, "ping", "Ping")
define_field(ProtoField.bool, "close", "Close")
define_field(ProtoField.uint64, "next_sequence_number", "Next sequence number")
define_field(ProtoField.uint64, "sequence_limit", "Sequence limit")
define_field(ProtoField.uint64, "pacing_rate", "Pacing rate (packets/s)")
define_field(ProtoField.uint8, "burst", "Burst (packets)")
define_field(ProtoField.uint8, "probe_pause", "Probe pause (256 us)")
define_field(ProtoField.uint8, "probe_depth", "Probe depth (1/512)")
define_field(ProtoField.uint8, "probe_pulse", "Probe pulse (256 us)")
define_field(ProtoField.uint8, "signature_row", "Bottleneck signature row")
define_field(ProtoField.uint8, "report_flags", "Report flags")
define_field(ProtoField.uint8, "signature_column", "Bottleneck signature column")
define_field(ProtoField.uint64, "goodput", "Goodput (packets/s)")
define_field(ProtoField.uint64, "rate_hint", "Rate hint (packets/s)")
define_field(ProtoField.bytes, "congestion_reserved", "Reserved")
define_field(ProtoField.bytes, "path_challenge", "Path challenge")
define_field(ProtoField.bytes, "path_response", "Path response")
define_field(ProtoField.uint64, "ack_number", "First missing chunk")
define_field(ProtoField.bytes, "ack_bitmap", "Received chunks")
define_field(ProtoField.bytes, "chunk", "Chunk")
define_field(ProtoField.uint8, "frame", "Frame type", base.DEC, FRAME_TYPES)
define_field(ProtoField.bytes, "content_id", "Content ID")
define_field(ProtoField.bool, "verified_only", "Verified only")
define_field(ProtoField.bool, "urgent", "Urgent")
define_field(ProtoField.uint64, "generation", "Generation")
define_field(ProtoField.uint8, "slice_count", "Slices per stripe")
define_field(ProtoField.uint64, "first_segment", "First segment")
define_field(ProtoField.uint64, "distance", "Distance")
define_field(ProtoField.bool, "relayed", "Relayed")
define_field(ProtoField.uint8, "detour_budget", "Detour budget")
define_field(ProtoField.uint64, "weight", "Weight")
define_field(ProtoField.uint64, "received_run", "Received packets")
define_field(ProtoField.uint64, "lost_run", "Lost packets")
define_field(ProtoField.uint8, "nack_reason", "Reason", base.DEC, NACK_REASONS)
define_field(ProtoField.uint64, "retry_delay", "Retry delay (ms)")
define_field(ProtoField.uint8, "channel", "Channel", base.DEC, CHANNELS)
define_field(ProtoField.bytes, "message", "Message")
define_field(ProtoField.uint64, "max_open_interests", "Maximum open Interests")
define_field(ProtoField.uint64, "idle_timeout", "Idle timeout (ms)")
define_field(ProtoField.uint64, "accepts_redirect", "Accepts a redirect")
define_field(ProtoField.uint64, "accepts_demand", "Accepts demand")
define_field(ProtoField.uint64, "extension_type", "Extension field")
define_field(ProtoField.bytes, "unknown", "Unknown bytes")
protocol.fields = fields

local malformed_expert =
  ProtoExpert.new("rankcast.malformed", "Malformed packet", expert.group.MALFORMED, expert.severity.ERROR)
protocol.experts = { malformed_expert }

local function has_flag(flags, flag)
  return flags % (2 * flag) >= flag
end

-- Reads consecutive fields of `buffer` and adds them to `tree`. A read past the end raises an error.
local Reader = {}
Reader.__index = Reader

function Reader.new(buffer, tree)
  return setmetatable({ buffer = buffer, tree = tree, offset = 0 }, Reader)
end

function Reader:get_remaining_size()
  return self.buffer:len() - self.offset
end

function Reader:read_range(size)
  self.offset = self.offset + size
  return self.buffer(self.offset - size, size)
end

function Reader:read_varint()
  local start_offset, value, factor = self.offset, 0, 1
  repeat
    local byte = self:read_range(1):uint()
    value, factor = value + byte % 0x80 * factor, factor * 0x80
  until byte < 0x80
  return value, self.buffer(start_offset, self.offset - start_offset)
end

function Reader:add_field(name, size)
  assert(size >= 0, "a field exceeds its container")
  if size == 0 then return nil end
  local range = self:read_range(size)
  self.tree:add(fields[name], range)
  return range
end

function Reader:add_varint(name)
  local value, range = self:read_varint()
  self.tree:add(fields[name], range, UInt64(value))
  return value, range
end

-- `boolean_flags` lists the flags that have no field of their own, as pairs of a mask and a field name.
function Reader:add_flags(boolean_flags)
  local flags, range = self:add_varint("flags")
  for _, flag in ipairs(boolean_flags) do
    if has_flag(flags, flag[1]) then self.tree:add(fields[flag[2]], range, true) end
  end
  return flags
end

-- Puts the fields that `add_fields` adds into a subtree. Returns its label, the result of `add_fields`.
function Reader:add_subtree(add_fields, ...)
  local parent_tree, start_offset = self.tree, self.offset
  self.tree = parent_tree:add(self.buffer(start_offset), "Incomplete")
  local label = add_fields(self, ...)
  self.tree:set_text(label):set_len(self.offset - start_offset)
  self.tree = parent_tree
  return label
end

-- Adds the extension fields in the next `size` bytes. `varint_names` maps each known type to its field.
function Reader:add_extensions(size, varint_names)
  local end_offset = self.offset + size
  while self.offset < end_offset do
    local name = varint_names[self:add_varint("extension_type")]
    local field_size = self:read_varint()
    local field_end_offset = self.offset + field_size
    if name then self:add_varint(name) end
    self:add_field("unknown", field_end_offset - self.offset)
  end
  assert(self.offset == end_offset, "an extension field exceeds its container")
end

-- Records of the two reliable streams

local function add_interest(reader)
  local flags = reader:add_flags({ { 0x01, "verified_only" }, { 0x02, "urgent" }, { 0x20, "relayed" } })
  reader:add_varint("generation")
  for _ = 1, has_flag(flags, 0x04) and 7 or 1 do reader:add_field("slice_count", 1) end
  if has_flag(flags, 0x08) then reader:add_varint("first_segment") end
  if has_flag(flags, 0x10) then reader:add_varint("distance") end
  if has_flag(flags, 0x40) then reader:add_field("detour_budget", 1) end
  if has_flag(flags, 0x80) then reader:add_varint("weight") end
end

local function add_loss_report(reader)
  local is_received = true
  while reader:get_remaining_size() > 0 do
    reader:add_varint(is_received and "received_run" or "lost_run")
    is_received = not is_received
  end
end

local function add_frame(reader)
  local name = FRAME_TYPES[reader:add_field("frame", 1):uint()]
  if not name then
    reader:add_field("unknown", reader:get_remaining_size())
  elseif name == "Content" then
    reader:add_field("content_id", 32)
  elseif name == "Loss report" then
    add_loss_report(reader)
  else
    reader:add_field("request_id", 2)
  end
  if name == "Interest" then
    add_interest(reader)
  elseif name == "Nack" then
    reader:add_field("nack_reason", 1)
    reader:add_varint("retry_delay")
  end
  reader:add_extensions(reader:get_remaining_size(), {})
  return name or "Unknown frame"
end

local function add_message(reader)
  local channel = CHANNELS[reader:add_field("channel", 1):uint()] or "unknown"
  reader:add_field("message", reader:get_remaining_size())
  return channel .. " message"
end

local STREAMS = {
  { name = "Frame stream", ack_flag = 0x08, chunks_flag = 0x10, add_record = add_frame },
  { name = "Message stream", ack_flag = 0x80, chunks_flag = 0x100, add_record = add_message },
}

-- Reassembly. Each record is shown once, in the packet that makes it deliverable.

local stream_states, records_by_chunk

function protocol.init()
  stream_states, records_by_chunk = {}, {}
end

-- Removes the complete records from the start of `state.bytes`, and returns them.
local function take_records(state)
  local records = {}
  if state.bytes == "" then return records end
  local reader = Reader.new(ByteArray.new(state.bytes, true):tvb("Reassembled stream"))
  local end_offset = 0
  while true do
    local has_size, size = pcall(reader.read_varint, reader)
    if not has_size or size > reader:get_remaining_size() then break end
    table.insert(records, reader:read_range(size):raw())
    end_offset = reader.offset
  end
  state.bytes = state.bytes:sub(end_offset + 1)
  return records
end

local function reassemble_chunk(stream_key, number, bytes)
  local state = stream_states[stream_key]
  -- If the capture lacks earlier chunks, this one is assumed to start with a record.
  if not state or number >= state.next_number + STREAM_WINDOW_CHUNKS then
    state = { next_number = number, bytes = "", chunks = {} }
    stream_states[stream_key] = state
  end
  if number < state.next_number then return {} end
  state.chunks[number] = bytes
  while state.chunks[state.next_number] do
    state.bytes = state.bytes .. state.chunks[state.next_number]
    state.chunks[state.next_number] = nil
    state.next_number = state.next_number + 1
  end
  return take_records(state)
end

local function add_records(tree, stream, records, context)
  for _, record in ipairs(records) do
    local reader = Reader.new(ByteArray.new(record, true):tvb("Record"), tree)
    table.insert(context.labels, reader:add_subtree(stream.add_record))
    assert(reader:get_remaining_size() == 0, "trailing bytes in a record")
  end
end

local function add_stream_section(reader, stream, flags, context)
  if has_flag(flags, stream.ack_flag) then
    reader:add_varint("ack_number")
    reader:add_field("ack_bitmap", reader:read_varint())
  end
  local number = 0
  for _ = 1, has_flag(flags, stream.chunks_flag) and reader:read_varint() or 0 do
    number = number + reader:read_varint()
    local range = reader:read_range(reader:read_varint())
    local tree = reader.tree:add(fields.chunk, range):set_text("Chunk " .. number)
    if context.packet_type == CONTROL then
      local chunk_key = context.frame_number .. " " .. reader.offset
      records_by_chunk[chunk_key] = records_by_chunk[chunk_key]
        or reassemble_chunk(context.token .. stream.name, number, range:raw())
      add_records(tree, stream, records_by_chunk[chunk_key], context)
    end
  end
  return stream.name
end

-- Packets

-- A capture on a host with segmentation offload shows several packets of a session as one datagram, so a short
-- tag is followed either by the end or by the next header.
local function add_tag(reader, context)
  local remaining_size = reader:get_remaining_size()
  local is_checksum = remaining_size < GMAC_BYTES
    or context.seen_tokens[reader.buffer(reader.offset + CHECKSUM_BYTES + 1, 4):uint()]
  reader:add_field("tag", is_checksum and CHECKSUM_BYTES or GMAC_BYTES)
end

local function add_control(reader, context)
  reader:add_varint("packet_number")
  local flags = reader:add_flags({ { 0x20, "queued_data" }, { 0x40, "ping" }, { 0x800, "close" },
    { 0x8000, "busy" } })
  reader:add_field("timestamp", 3)
  if has_flag(flags, 0x01) then reader:add_field("timestamp_echo", 3) end
  if has_flag(flags, 0x02) then reader:add_varint("next_sequence_number") end
  if has_flag(flags, 0x04) then
    reader:add_varint("sequence_limit")
    reader:add_varint("pacing_rate")
    reader:add_field("burst", 1)
    if has_flag(flags, 0x1000) then
      for _, name in ipairs({ "probe_pause", "probe_depth", "probe_pulse" }) do reader:add_field(name, 1) end
      for _, name in ipairs({ "signature_row", "report_flags", "signature_column" }) do
        reader:add_field(name, 1)
      end
      reader:add_field("congestion_reserved", 1)
      reader:add_varint("goodput")
    end
  end
  if has_flag(flags, 0x2000) then
    reader:add_field("congestion_reserved", 1)
    reader:add_varint("rate_hint")
    reader:add_field("congestion_reserved", 4)
  end
  if has_flag(flags, 0x200) then reader:add_field("path_challenge", 8) end
  if has_flag(flags, 0x400) then reader:add_field("path_response", 8) end
  for _, stream in ipairs(STREAMS) do
    if has_flag(flags, stream.ack_flag) or has_flag(flags, stream.chunks_flag) then
      reader:add_subtree(add_stream_section, stream, flags, context)
    end
  end
  if has_flag(flags, 0x4000) then reader:add_extensions(reader:read_varint(), {}) end
end

local function add_data(reader, type_range)
  for _, name in ipairs({ "application_limited", "explicit_coefficients", "stripe" }) do
    reader.tree:add(fields[name], type_range)
  end
  reader:add_field("sequence_number", 3)
  reader:add_field("timestamp", 3)
  reader:add_field("request_id", 2)
  if has_flag(type_range:uint(), 0x08) then
    reader:add_field("coefficients", 32)
  else
    reader:add_field("seed", 4)
  end
  reader:add_field("payload", SLICE_BYTES)
end

local HANDSHAKE_FIELD_SIZES = {
  version = 1, nonce = 16, role = 1, node_id = 8, timestamp = 3, timestamp_echo = 3, cookie = 24, proof = 16,
  address_nonce = 8, tls_round = 1, checksum = CHECKSUM_BYTES,
}

local HANDSHAKE_LAYOUTS = {
  [HELLO] = { "version", "nonce", "role", "node_id", "timestamp", "parameters", "checksum" },
  [CHALLENGE] = { "role", "node_id", "timestamp_echo", "cookie", "proof", "parameters", "checksum" },
  [CONFIRM] = { "version", "nonce", "role", "node_id", "timestamp", "parameters", "cookie", "checksum" },
  [REFUSAL] = { "nonce", "refusal_reason", "checksum" },
  [TLS_REQUEST] = {
    "version", "nonce", "role", "node_id", "timestamp", "parameters", "cookie", "tls_round", "proof", "tls_records",
    "checksum",
  },
  [TLS_REPLY] = { "tls_round", "proof", "tls_records", "checksum" },
  [ADDRESS_CHALLENGE] = { "node_id", "address_nonce" },
}

local function add_packet(reader, context)
  local type_range = reader:read_range(1)
  context.packet_type = math.min(type_range:uint(), DATA)
  reader.tree:add(fields.type, type_range, context.packet_type)
  local label = assert(PACKET_TYPES[context.packet_type], "unknown packet type")
  table.insert(context.labels, label)
  context.token = reader:add_field("token", 4):uint()
  context.seen_tokens[context.token] = true
  if context.packet_type == DATA then
    add_data(reader, type_range)
    add_tag(reader, context)
  elseif context.packet_type == CONTROL or context.packet_type == RESET then
    add_control(reader, context)
    add_tag(reader, context)
  else
    for _, name in ipairs(HANDSHAKE_LAYOUTS[context.packet_type]) do
      if name == "parameters" then
        reader:add_extensions(reader:read_varint(), PARAMETERS)
      elseif name == "tls_records" then
        reader:add_field(name, reader:read_varint())
      elseif name == "refusal_reason" then
        if reader:add_field(name, 1):uint() == REDIRECT_REASON then reader:add_field("referral", reader:read_varint()) end
      else
        reader:add_field(name, HANDSHAKE_FIELD_SIZES[name])
      end
    end
  end
  return label
end

-- Returns text such as "Data x32, Control".
local function summarize_labels(labels)
  local parts, counts = {}, {}
  for _, label in ipairs(labels) do
    if not counts[label] then table.insert(parts, label) end
    counts[label] = (counts[label] or 0) + 1
  end
  for index, label in ipairs(parts) do
    if counts[label] > 1 then parts[index] = label .. " x" .. counts[label] end
  end
  return table.concat(parts, ", ")
end

local function dissect_datagram(buffer, packet_info, tree)
  local reader = Reader.new(buffer, tree:add(protocol, buffer()))
  local context = { frame_number = packet_info.number, labels = {}, seen_tokens = {} }
  local is_valid = pcall(function()
    while reader:get_remaining_size() > 0 do reader:add_subtree(add_packet, context) end
  end)
  if not is_valid and buffer:len() == buffer:reported_len() then
    reader.tree:add_proto_expert_info(malformed_expert)
  end
  packet_info.cols.protocol = "rankcast"
  packet_info.cols.info = summarize_labels(context.labels)
end

protocol.dissector = dissect_datagram
DissectorTable.get("udp.port"):add(DEFAULT_PORT, protocol)

-- Returns whether `buffer` consists of Hellos of one size, whose parameters have less than 128 bytes.
local function is_hello(buffer)
  return buffer:len() >= MIN_HELLO_BYTES
    and buffer(0, 1):uint() == HELLO
    and buffer(HEADER_BYTES, 1):uint() == WIRE_VERSION
    and buffer:len() % (MIN_HELLO_BYTES + buffer(MIN_HELLO_BYTES - CHECKSUM_BYTES - 1, 1):uint()) == 0
end

protocol:register_heuristic("udp", function(buffer, packet_info, tree)
  if not is_hello(buffer) then return false end
  packet_info.conversation = protocol
  dissect_datagram(buffer, packet_info, tree)
  return true
end)
