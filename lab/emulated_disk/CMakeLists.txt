# The lab's emulated hard disk. It links none of the product's libraries.
pkg_check_modules(fuse REQUIRED IMPORTED_TARGET fuse3)
add_executable(stripeline-lab-disk caller.cc disk.cc file_system.cc inode_table.cc main.cc)
target_compile_definitions(stripeline-lab-disk PRIVATE FUSE_USE_VERSION=34)
target_compile_options(stripeline-lab-disk PRIVATE ${STRIPELINE_WARNINGS})
target_link_libraries(stripeline-lab-disk PRIVATE PkgConfig::fuse CLI11::CLI11)
# `stripeline-lab` expects both programs beside it.
add_dependencies(stripeline stripeline-lab-disk)
