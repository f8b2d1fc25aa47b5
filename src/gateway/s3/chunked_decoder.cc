#include "gateway/s3/chunked_decoder.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <charconv>
#include <utility>

#include "gateway/s3/error.h"

namespace stripeline::gateway {
namespace {

constexpr size_t kMaxLineBytes = 256;
constexpr int kMaxTrailerLineCount = 8;

absl::Status MakeFramingError(absl::string_view cause) {
  return MakeS3Error(kIncompleteBody, absl::StrCat("invalid aws-chunked body: ", cause));
}

}  // namespace

ChunkedDecoder::ChunkedDecoder(std::optional<SignatureChain> signatures)
    : signatures_(std::move(signatures)) {}

absl::Status ChunkedDecoder::Decode(absl::string_view input, std::string& payload) {
  while (!input.empty()) {
    if (state_ == State::kChunkData) {
      const absl::string_view data = input.substr(0, remaining_chunk_bytes_);
      payload.append(data.data(), data.size());
      if (signatures_) chunk_digest_->Update(data);
      input.remove_prefix(data.size());
      remaining_chunk_bytes_ -= data.size();
      if (remaining_chunk_bytes_ == 0) state_ = State::kChunkEnd;
      continue;
    }
    const absl::string_view part = input.substr(0, input.find('\n'));
    if (line_.size() + part.size() > kMaxLineBytes) {
      return MakeFramingError(absl::StrCat("a line exceeds ", kMaxLineBytes, " bytes"));
    }
    line_.append(part.data(), part.size());
    if (part.size() == input.size()) break;
    input.remove_prefix(part.size() + 1);
    RETURN_IF_ERROR(DecodeLine(absl::StripSuffix(std::exchange(line_, {}), "\r")));
  }
  return absl::OkStatus();
}

absl::StatusOr<FieldMap> ChunkedDecoder::Finish() {
  if (state_ != State::kTrailer || !line_.empty()) return MakeFramingError("it ends too early");
  if (signatures_ && !canonical_trailer_.empty()) {
    RETURN_IF_ERROR(
        CompareSignatures(signatures_->SignTrailer(canonical_trailer_), trailer_signature_));
  }
  return trailer_;
}

absl::Status ChunkedDecoder::DecodeLine(absl::string_view line) {
  if (state_ == State::kChunkHeader) return StartChunk(line);
  if (state_ == State::kTrailer) return AddTrailerField(line);
  if (!line.empty()) return MakeFramingError("a chunk is longer than its declared size");
  state_ = State::kChunkHeader;
  return VerifyChunk();
}

absl::Status ChunkedDecoder::StartChunk(absl::string_view line) {
  const std::pair<absl::string_view, absl::string_view> parts =
      absl::StrSplit(line, absl::MaxSplits(';', 1));
  const auto& [size, extension] = parts;
  const auto [end, error] = std::from_chars(size.begin(), size.end(), remaining_chunk_bytes_, 16);
  if (error != std::errc() || end != size.end()) {
    return MakeFramingError("a chunk size is not a hexadecimal number");
  }
  chunk_signature_ = std::string(absl::StripPrefix(extension, "chunk-signature="));
  if (signatures_) chunk_digest_ = kSha256.create();
  if (remaining_chunk_bytes_ > 0) {
    state_ = State::kChunkData;
    return absl::OkStatus();
  }
  state_ = State::kTrailer;
  return VerifyChunk();
}

absl::Status ChunkedDecoder::VerifyChunk() {
  if (!signatures_) return absl::OkStatus();
  return CompareSignatures(signatures_->SignChunk(chunk_digest_->Finish()), chunk_signature_);
}

absl::Status ChunkedDecoder::AddTrailerField(absl::string_view line) {
  if (++trailer_line_count_ > kMaxTrailerLineCount) {
    return MakeFramingError(absl::StrCat("the trailer exceeds ", kMaxTrailerLineCount, " lines"));
  }
  if (line.empty()) return absl::OkStatus();
  const size_t colon_index = line.find(':');
  if (colon_index == absl::string_view::npos) return MakeFramingError("a trailer has no colon");
  std::string name = absl::AsciiStrToLower(absl::StripAsciiWhitespace(line.substr(0, colon_index)));
  std::string value(absl::StripAsciiWhitespace(line.substr(colon_index + 1)));
  if (name == "x-amz-trailer-signature") {
    trailer_signature_ = std::move(value);
  } else {
    absl::StrAppend(&canonical_trailer_, name, ":", value, "\n");
    trailer_.Append(std::move(name), std::move(value));
  }
  return absl::OkStatus();
}

}  // namespace stripeline::gateway
