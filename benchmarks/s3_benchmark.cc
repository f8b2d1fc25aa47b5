// Times PUT, GET, ranged GET and LIST against any S3 endpoint, checks every byte and key,
// and prints one JSON line. Credentials come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
//
//   s3_benchmark create --host H --port P --bucket b
//   s3_benchmark put  --host H --port P --bucket b --size 1MiB --objects 2000
//   s3_benchmark get  --host H --port P --bucket b --size 1MiB --objects 2000 --requests 20000
//   s3_benchmark get  ... --range 64KiB
//   s3_benchmark list ... --objects 2000
//
// For degraded GET, archive the bucket, stop some nodes and run `get`.

#include <CLI/CLI.hpp>
#include <algorithm>
#include <atomic>
#include <future>
#include <iostream>
#include <pugixml.hpp>
#include <random>
#include <stdexcept>
#include <vector>

#include "benchmarks/s3_benchmark/s3_connection.h"
#include "gateway/s3/target.h"
#include "placement/random.h"

namespace stripeline {
namespace {

// Not a multiple of any block size, so that no two blocks of an object are equal.
constexpr size_t kContentPoolBytes = (8 * kMiB) + 13;

struct Options {
  std::string operation;
  Address address;
  Credentials credentials;
  bool is_https = false;
  std::string bucket;
  uint64_t object_size = 4 * kKiB;
  uint64_t object_count = 1000;
  uint64_t request_count = 1000;
  uint64_t range_size = 0;
  int connection_count = 32;
  double zipf_exponent = 0.8;
  uint64_t seed = 1;
};

class Workload {
 public:
  explicit Workload(Options options) : options_(std::move(options)), pool_(kContentPoolBytes, 0) {
    SeededRandom random(options_.seed);
    for (char& byte : pool_) byte = static_cast<char>(random.DrawBits());
    double total_weight = 0;
    for (uint64_t rank = 1; rank <= options_.object_count; ++rank) {
      total_weight += std::pow(static_cast<double>(rank), -options_.zipf_exponent);
      cumulative_weights_.push_back(total_weight);
    }
  }

  // Each of these makes one timed operation and returns its payload bytes.
  uint64_t Put(S3Connection& connection, uint64_t index) const {
    connection.Send({.method = "PUT",
                     .path = GetPath(index),
                     .body_size = options_.object_size,
                     .get_body = [&](uint64_t offset) { return GetContent(index, offset); }});
    return options_.object_size;
  }

  uint64_t Get(S3Connection& connection, uint64_t request_index) const {
    SeededRandom random(options_.seed + MixBits(request_index));
    const uint64_t index =
        std::ranges::lower_bound(cumulative_weights_,
                                 random.DrawFraction() * cumulative_weights_.back()) -
        cumulative_weights_.begin();
    const uint64_t length = options_.range_size > 0 ? options_.range_size : options_.object_size;
    const uint64_t first = random.DrawIndex(options_.object_size - length + 1);
    uint64_t offset = first;
    S3Request request{.method = "GET", .path = GetPath(index)};
    if (options_.range_size > 0)
      request.range = absl::StrCat("bytes=", first, "-", first + length - 1);
    request.on_response_body = [&](std::string_view part) {
      while (!part.empty()) {
        const std::string_view expected = GetContent(index, offset).substr(0, part.size());
        if (!part.starts_with(expected)) throw std::runtime_error("wrong bytes: " + request.path);
        part.remove_prefix(expected.size());
        offset += expected.size();
      }
    };
    connection.Send(request);
    if (offset != first + length) throw std::runtime_error("wrong length: " + request.path);
    return length;
  }

  uint64_t List(S3Connection& connection, uint64_t /*request_index*/) const {
    uint64_t key_count = 0;
    std::string token;
    do {
      std::string text;
      const std::string token_parameter =
          "continuation-token=" + gateway::EncodeUriComponent(token);
      connection.Send({.method = "GET",
                       .path = "/" + options_.bucket,
                       .query = (token.empty() ? "" : token_parameter + "&") + "list-type=2",
                       .on_response_body = [&](std::string_view part) { text += part; }});
      pugi::xml_document document;
      document.load_buffer_inplace(text.data(), text.size());
      const pugi::xml_node root = document.child("ListBucketResult");
      for (const pugi::xml_node& entry : root.children("Contents")) {
        const std::string expected = GetKey(key_count++);
        if (entry.child_value("Key") != expected)
          throw std::runtime_error("not listed: " + expected);
      }
      token = root.child_value("NextContinuationToken");
    } while (!token.empty());
    if (key_count == options_.object_count) return 0;
    throw std::runtime_error(absl::StrCat("wrong listing: key_count=", key_count));
  }

 private:
  static std::string GetKey(uint64_t index) { return absl::StrFormat("object-%09d", index); }
  std::string GetPath(uint64_t index) const { return "/" + options_.bucket + "/" + GetKey(index); }

  // Each object is the pool, repeated, from a position of its own.
  std::string_view GetContent(uint64_t index, uint64_t offset) const {
    return std::string_view(pool_).substr((MixBits(index) % pool_.size() + offset) % pool_.size());
  }

  const Options options_;
  std::string pool_;
  std::vector<double> cumulative_weights_;
};

using Operation = uint64_t (Workload::*)(S3Connection&, uint64_t) const;

// Runs `count` operations in a closed loop on each connection.
void Measure(const Options& options, Operation operation, uint64_t count) {
  const Workload workload(options);
  std::vector<double> latencies_ms(count);
  std::atomic<uint64_t> next_index = 0;
  std::atomic<uint64_t> byte_count = 0;
  const auto run_connection = [&] {
    S3Connection connection(options.address, options.credentials, options.is_https);
    for (uint64_t index = next_index++; index < count; index = next_index++) {
      const TimePoint start_time = Clock::now();
      byte_count += (workload.*operation)(connection, index);
      latencies_ms[index] = 1e3 * ToSeconds(Clock::now() - start_time);
    }
  };
  const TimePoint start_time = Clock::now();
  std::vector<std::future<void>> threads(options.connection_count);
  for (auto& thread : threads) thread = std::async(std::launch::async, run_connection);
  for (auto& thread : threads) thread.get();
  const double elapsed_s = ToSeconds(Clock::now() - start_time);
  std::ranges::sort(latencies_ms);
  std::cout << absl::StrFormat(
      R"({"operation": "%s", "request_count": %d, "elapsed_s": %.3f, "requests_per_s": %.1f, )"
      R"("mb_per_s": %.1f, "p50_ms": %.2f, "p99_ms": %.2f, "p999_ms": %.2f, "max_ms": %.2f})"
      "\n",
      options.operation, count, elapsed_s, static_cast<double>(count) / elapsed_s,
      static_cast<double>(byte_count) / elapsed_s / 1e6, latencies_ms[count / 2],
      latencies_ms[count * 99 / 100], latencies_ms[count * 999 / 1000], latencies_ms.back());
}

void Run(const Options& options) {
  if (options.range_size > options.object_size) throw std::runtime_error("--range exceeds --size");
  if (options.operation == "create") {
    S3Connection(options.address, options.credentials, options.is_https)
        .Send({.method = "PUT", .path = "/" + options.bucket});
  } else if (options.operation == "put") {
    Measure(options, &Workload::Put, options.object_count);
  } else {
    Measure(options, options.operation == "get" ? &Workload::Get : &Workload::List,
            options.request_count);
  }
}

void DefineOptions(CLI::App& app, Options& options) {
  const CLI::AsSizeValue size(/*kb_is_1000=*/true);
  app.add_option("operation", options.operation)
      ->required()
      ->check(CLI::IsMember({"create", "put", "get", "list"}));
  app.add_option("--host", options.address.host)->required();
  app.add_option("--port", options.address.port)->required();
  app.add_option("--access-key", options.credentials.access_key)
      ->envname("AWS_ACCESS_KEY_ID")
      ->required();
  app.add_option("--secret-key", options.credentials.secret_key)
      ->envname("AWS_SECRET_ACCESS_KEY")
      ->required();
  app.add_flag("--https", options.is_https, "Use TLS, without verifying the certificate");
  app.add_option("--bucket", options.bucket)->required();
  app.add_option("--size", options.object_size, "Object size")->transform(size);
  app.add_option("--objects", options.object_count)->check(CLI::PositiveNumber);
  app.add_option("--requests", options.request_count, "GETs or whole listings")
      ->check(CLI::PositiveNumber);
  app.add_option("--range", options.range_size, "Read ranges of this size")->transform(size);
  app.add_option("--connections", options.connection_count)->check(CLI::PositiveNumber);
  app.add_option("--zipf", options.zipf_exponent, "Popularity exponent over objects");
  app.add_option("--seed", options.seed, "Of the contents and the requests");
}

}  // namespace
}  // namespace stripeline

int main(int argument_count, char** arguments) {
  CLI::App app("Times S3 operations");
  stripeline::Options options;
  stripeline::DefineOptions(app, options);
  CLI11_PARSE(app, argument_count, arguments);
  try {
    stripeline::Run(options);
  } catch (const std::exception& error) {
    std::cerr << "s3_benchmark: " << error.what() << '\n';
    return EXIT_FAILURE;
  }
}
