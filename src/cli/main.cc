#include "cli/command.h"

int main(int argc, char** argv) { return stripeline::RunCommandLine(argc, argv); }
