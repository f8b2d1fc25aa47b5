# Provides stripeline::planning and the other I/O-free libraries.
include(CMakeFindDependencyMacro)
find_dependency(absl)
find_dependency(OpenSSL 3)
find_dependency(PkgConfig)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
include(${CMAKE_CURRENT_LIST_DIR}/StripelineTargets.cmake)
