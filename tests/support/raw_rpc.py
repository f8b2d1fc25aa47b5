"""Calls a test cluster's RPC methods with the certificate that `init` issued for a process."""

import os
import socket
import ssl
import struct
import time
import zlib

from support.cluster import DEFAULT_TIMEOUT_S, Cluster, wait_until
from support.monitoring import get_address, wait_for_writer
from support.protobuf_wire import Message, decode_message, encode_message

PROTOCOL_NAME = "sl\x03"
UNAVAILABLE = 14  # An absl status code.
RPC_HEADER = struct.Struct("<4I")


def call_rpc(
    cluster: Cluster, caller: str, server: str, request_type: str, request: Message
) -> tuple[int, Message]:
    """Returns the absl status code and the response. `caller` and `server` name processes."""
    directory = cluster.directory / "certs"
    context = ssl.create_default_context(cafile=directory / "ca.crt")
    context.check_hostname = False
    context.set_alpn_protocols([PROTOCOL_NAME])
    context.load_cert_chain(directory / f"{caller}.crt", directory / f"{caller}.key")
    method_id = zlib.crc32(f"stripeline.proto.{request_type}".encode())
    message = encode_message(request)
    with (
        socket.create_connection(get_address(cluster, server), DEFAULT_TIMEOUT_S) as connection,
        context.wrap_socket(connection) as tls_connection,
        tls_connection.makefile("rb") as stream,
    ):
        tls_connection.sendall(RPC_HEADER.pack(1, method_id, len(message), 0) + message)
        _, code, message_bytes, _ = RPC_HEADER.unpack(stream.read(RPC_HEADER.size))
        return code, decode_message(stream.read(message_bytes))


def call_meta(
    cluster: Cluster, caller: str, request_type: str, request: Message, mark: Message | None = None
) -> tuple[int, Message]:
    """As call_rpc, for a request that goes to the metadata writer in a MetaRequest."""
    envelope = {1: request_type, 2: request, 3: os.urandom(16), 4: int(time.time() * 1000)}
    if mark:
        envelope[10] = mark

    def call_writer() -> tuple[int, Message] | None:
        code, response = call_rpc(
            cluster, caller, wait_for_writer(cluster), "MetaRequest", envelope
        )
        is_redirect = code == 0 and response.get(2)
        # As MetaClient does, this repeats a request that a busy or deposed writer has refused.
        return None if is_redirect or code == UNAVAILABLE else (code, response)

    return wait_until(call_writer, f"the writer answers {request_type}")


def get_node_record(cluster: Cluster, node: str) -> Message:
    """Returns the NodeRecord of `node`, read with that node's certificate."""
    code, response = call_meta(cluster, node, "GetNodeRequest", {1: node})
    assert code == 0, response
    return decode_message(response[1])


def register_node(cluster: Cluster, node: str, changed_fields: Message) -> int:
    """Repeats the registration of `node` with its certificate, and returns the status code.

    `changed_fields` replaces fields of its NodeDeclaration. The node must have one disk.
    """
    record = get_node_record(cluster, node)
    node_id, incarnation, disk = record.get(1, 0), record[4], decode_message(record[7])
    _, heartbeat = call_meta(cluster, node, "NodeHeartbeatRequest", {1: node_id, 2: incarnation})
    cluster_id = bytes.fromhex(decode_message(heartbeat[10])[1].decode())
    found_disk = {1: disk[2], 2: disk[4], 3: disk[1], 4: cluster_id, 5: node_id, 6: incarnation}
    request = {1: decode_message(record[3]) | changed_fields, 15: found_disk}
    return call_meta(cluster, node, "RegisterNodeRequest", request)[0]
