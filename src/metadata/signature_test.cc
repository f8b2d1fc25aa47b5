#include "metadata/signature.h"

#include <gtest/gtest.h>

#include "base/ids.h"

namespace stripeline {
namespace {

// Test cases 1 and 2 of RFC 4231.
TEST(SignatureTest, IsTruncatedHmacSha256OfEachSecret) {
  EXPECT_EQ(EncodeHex(ComputeSignature(std::string(20, '\x0b'), "Hi There")), "b0344c61d8db3853");
  EXPECT_EQ(EncodeHex(ComputeSignature("Jefe", "what do ya want for nothing?")),
            "5bdcc146bf60754e");
}

}  // namespace
}  // namespace stripeline
