#pragma once

#include <string>
#include <utility>
#include <vector>

#include "coding/fingerprint.h"
#include "metadata/metadata_test_support.h"
#include "packing/block_builder.h"

namespace stripeline::metadata {

// Plays the gateway of one packed block in the bucket "media".
class TestPackedBlock {
 public:
  // `opened` is a result of MetadataTest::OpenObject with one payload, whose copies it takes over.
  explicit TestPackedBlock(const proto::CommitWriteRequest& opened)
      : written_(opened.blocks(0)), builder_(BlockId::FromBytes(opened.write_id()).value(), kMiB) {
    written_.set_block_id(opened.write_id());
  }

  const std::string& id() const { return written_.block_id(); }
  const std::string& bytes() const { return bytes_; }
  const proto::WrittenBlock& written() const { return written_; }

  // Appends objects, given as keys and contents, and returns their commit.
  proto::CommitAppendsRequest Append(
      const std::vector<std::pair<std::string, std::string>>& objects) {
    proto::CommitAppendsRequest request;
    proto::BlockAppend& append = *request.add_appends();
    append.set_bucket("media");
    append.set_previous_length(bytes_.size());
    for (const auto& [key, contents] : objects) {
      proto::CommitWriteRequest& write = *request.add_writes();
      write.set_bucket(append.bucket());
      write.set_key(key);
      write.set_etag(EncodeHex(contents));
      FrameHeader header{.bucket = append.bucket(), .key = key};
      ByteBuffer payload = std::string(contents);
      *write.add_frames() = builder_.AddFrame(header, payload).value();
    }
    for (const ByteBuffer& buffer : builder_.TakeBuffers()) bytes_ += buffer.view();
    PieceDigester digester;
    digester.Update(bytes_);
    written_.set_length(digester.length());
    written_.set_crc32c(digester.crc32c());
    written_.set_fingerprint(digester.GetFingerprint());
    *append.mutable_block() = written_;
    return request;
  }

 private:
  proto::WrittenBlock written_;
  PackedBlockBuilder builder_;
  std::string bytes_;
};

}  // namespace stripeline::metadata
