// Sends the S3 requests of its standard input, and compares every byte that it reads.
// stripeline_lab/compiled_client.py writes the input and reads the output.
//
//   input line:  METHOD PATH TAG OFFSET LENGTH
//   output line: INDEX LATENCY_MS ok|failed|wrong [CAUSE]

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <mutex>
#include <optional>
#include <stdexcept>
#include <thread>
#include <vector>

#include "benchmarks/s3_benchmark/s3_connection.h"

namespace stripeline {
namespace {

struct Request {
  uint64_t index = 0;
  std::string method;
  std::string path;
  uint64_t tag = 0;
  uint64_t offset = 0;
  uint64_t length = 0;
};

// Generates the values of stripeline_lab/dataset.py.
class ContentGenerator {
 public:
  // Returns up to `max_length` bytes at `offset`. They are valid until the next call.
  std::string_view GenerateBytes(uint64_t tag, uint64_t offset, uint64_t max_length) {
    constexpr uint64_t kStep = 0x9E3779B97F4A7C15;
    constexpr uint64_t kMaxWordCount = 32 * kKiB;
    words_.resize(std::min((max_length / sizeof(uint64_t)) + 2, kMaxWordCount));
    uint64_t next_word = tag * (1 + (offset / sizeof(uint64_t) * kStep));
    for (uint64_t& word : words_) word = std::exchange(next_word, next_word + (tag * kStep));
    return std::string_view(reinterpret_cast<const char*>(words_.data()),
                            words_.size() * sizeof(uint64_t))
        .substr(offset % sizeof(uint64_t), max_length);
  }

 private:
  std::vector<uint64_t> words_;
};

std::optional<Request> ReadRequest() {
  static std::mutex mutex;
  static uint64_t next_index = 0;
  const std::scoped_lock lock(mutex);
  Request request{.index = next_index++};
  if (std::cin >> request.method >> request.path >> request.tag >> request.offset >>
      request.length) {
    return request;
  }
  return std::nullopt;
}

void WriteResult(const std::string& line) {
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  std::cout << line;
}

// Returns whether the response had exactly the expected bytes.
bool SendRequest(const Request& request, S3Connection& connection, ContentGenerator& content) {
  S3Request message{.method = request.method, .path = request.path};
  if (request.method == "PUT") {
    message.body_size = request.length;
    message.get_body = [&](uint64_t offset) {
      return content.GenerateBytes(request.tag, offset, request.length - offset);
    };
    connection.Send(message);
    return true;
  }
  const uint64_t end_offset = request.offset + request.length;
  uint64_t offset = request.offset;
  bool is_equal = true;
  message.range = absl::StrCat("bytes=", offset, "-", end_offset - 1);
  message.on_response_body = [&](std::string_view part) {
    while (!part.empty()) {
      const std::string_view expected = content.GenerateBytes(request.tag, offset, part.size());
      is_equal &= part.starts_with(expected);
      part.remove_prefix(expected.size());
      offset += expected.size();
    }
  };
  connection.Send(message);
  return is_equal && offset == end_offset;
}

void RunConnection(const Address& address, const Credentials& credentials) {
  std::optional<S3Connection> connection;
  ContentGenerator content;
  while (const std::optional<Request> request = ReadRequest()) {
    const absl::Time start_time = absl::Now();
    std::string outcome;
    try {
      if (!connection) connection.emplace(address, credentials);
      outcome = SendRequest(*request, *connection, content) ? "ok" : "wrong the bytes differ";
    } catch (const std::exception& error) {
      connection.reset();
      // Every key that is read has been written, so "not found" is a wrong answer.
      outcome = absl::StrCat(absl::StrContains(error.what(), "status=404") ? "wrong " : "failed ",
                             absl::StrReplaceAll(error.what(), {{"\n", " "}, {"\r", " "}}));
    }
    WriteResult(absl::StrFormat("%d %.1f %s\n", request->index,
                                absl::ToDoubleMilliseconds(absl::Now() - start_time), outcome));
  }
}

}  // namespace
}  // namespace stripeline

int main(int argument_count, char** arguments) {
  CLI::App app("Sends the S3 requests of its standard input");
  stripeline::Address address;
  stripeline::Credentials credentials;
  int connection_count = 1;
  app.add_option("--host", address.host)->required();
  app.add_option("--port", address.port)->required();
  app.add_option("--access-key", credentials.access_key)->envname("AWS_ACCESS_KEY_ID")->required();
  app.add_option("--secret-key", credentials.secret_key)
      ->envname("AWS_SECRET_ACCESS_KEY")
      ->required();
  app.add_option("--connections", connection_count)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argument_count, arguments);
  std::cin.tie(nullptr);
  std::vector<std::jthread> threads;
  threads.reserve(connection_count);
  for (int index = 0; index < connection_count; ++index)
    threads.emplace_back(stripeline::RunConnection, address, credentials);
}
