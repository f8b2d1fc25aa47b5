# `cmake --install` and the Debian package.

install(TARGETS stripeline DESTINATION bin)
install(PROGRAMS tools/deploy.py DESTINATION bin RENAME stripeline-deploy)
install(FILES README.md packaging/topology.example.toml packaging/alerts.yml
  packaging/grafana-dashboard.json packaging/nginx.example.conf
  DESTINATION share/doc/stripeline)
install(DIRECTORY docs DESTINATION share/doc/stripeline)

install(FILES packaging/60-stripeline.conf DESTINATION lib/sysctl.d)

foreach(role node meta gateway archiver)
  configure_file(packaging/systemd/stripeline-role@.service.in stripeline-${role}@.service @ONLY)
  install(FILES ${PROJECT_BINARY_DIR}/stripeline-${role}@.service DESTINATION lib/systemd/system)
endforeach()

# The I/O-free libraries, for other storage systems.
foreach(layer base coding topology placement pricing striping planning scheduling)
  set_target_properties(stripeline_${layer} PROPERTIES EXPORT_NAME ${layer})
  target_compile_features(stripeline_${layer} INTERFACE cxx_std_20)
  install(TARGETS stripeline_${layer} EXPORT StripelineTargets
    ARCHIVE DESTINATION lib INCLUDES DESTINATION include/stripeline)
  install(DIRECTORY src/${layer} DESTINATION include/stripeline
    FILES_MATCHING PATTERN "*.h" PATTERN "*_test_support.h" EXCLUDE)
endforeach()
install(EXPORT StripelineTargets NAMESPACE stripeline:: DESTINATION lib/cmake/Stripeline)
install(FILES cmake/StripelineConfig.cmake DESTINATION lib/cmake/Stripeline)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_NAME stripeline)
set(CPACK_PACKAGE_CONTACT "The Stripeline maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "S3 block store that archives replicas into RS(10,4) stripes")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, etcd-server (>= 3.4), etcd-server (<< 3.7), python3, tzdata, util-linux")
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/postinst)
set(CPACK_STRIP_FILES ON)
include(CPack)
