#include "archival/task_validator.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

namespace stripeline {
namespace {

// A last hop that stores row 0 and sends row 1.
class TaskValidatorTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(
        R"pb(
          sources { copy_id: "0123456789abcdef" block_id: "0123456789abcdef" length: 10 }
          outputs { copy_id: "1123456789abcdef" block_id: "1123456789abcdef" length: 20 }
          steps {
            length: 20
            row_count: 2
            inputs { source_index: 0 coefficients: "ab" }
            inputs { flow { index: 0 row_count: 2 row_length: 20 } }
            outputs { output_index: 0 }
            outputs {
              first_row: 1
              flow { index: 1 row_count: 1 row_length: 20 host: "h" port: 1 }
            }
          })pb",
        &task_));
    ASSERT_TRUE(ValidateNodeTask(task_).ok());
  }

  void ExpectRejection(const std::string& cause) const {
    const absl::Status status = ValidateNodeTask(task_);
    EXPECT_TRUE(absl::IsInvalidArgument(status));
    EXPECT_THAT(status.ToString(), testing::HasSubstr(cause));
  }

  proto::TaskStep& step() { return *task_.mutable_steps(0); }

  proto::NodeTask task_;
};

TEST_F(TaskValidatorTest, RejectsAMalformedId) {
  task_.mutable_sources(0)->set_copy_id("short");
  ExpectRejection("copy_id");
}

TEST_F(TaskValidatorTest, AnIndexNeverTakesADefaultValue) {
  step().mutable_outputs(0)->clear_output_index();
  ExpectRejection("neither output_index nor flow");
}

TEST_F(TaskValidatorTest, RejectsAnIndexOutOfRange) {
  step().mutable_inputs(0)->set_source_index(1);
  ExpectRejection("source_index=1");
}

TEST_F(TaskValidatorTest, RejectsAWrongCoefficientCount) {
  step().mutable_inputs(0)->set_coefficients("a");
  ExpectRejection("coefficient_count=1");
}

TEST_F(TaskValidatorTest, RejectsARowOutsideTheStep) {
  step().mutable_outputs(1)->set_first_row(2);
  ExpectRejection("first_row=2");
}

TEST_F(TaskValidatorTest, RejectsARepeatedFlow) {
  step().mutable_outputs(1)->mutable_flow()->set_index(0);
  ExpectRejection("duplicate flow_index=0");
}

TEST_F(TaskValidatorTest, RejectsAnOutputWithAGap) {
  task_.mutable_outputs(0)->set_length(21);
  ExpectRejection("not written exactly once: output_index=0 offset=20");
}

TEST_F(TaskValidatorTest, RejectsAnOutputThatIsWrittenTwice) {
  step().add_outputs()->set_output_index(0);
  ExpectRejection("not written exactly once: output_index=0 offset=0");
}

}  // namespace
}  // namespace stripeline
