#pragma once

// What the kernel knows about a TCP connection's traffic. Both are false for a closed descriptor.

namespace stripeline {

// Returns whether data was sent in the last second. A write to a slow link takes long, while the
// kernel keeps sending.
bool IsSending(int descriptor);

// Returns whether the peer has sent no byte, although it connected a while ago.
bool IsPeerSilent(int descriptor);

}  // namespace stripeline
