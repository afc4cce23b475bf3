pkg_check_modules(fuse3 IMPORTED_TARGET fuse3)
if(fuse3_FOUND)
  rankcast_add_benchmark(disk_model PkgConfig::fuse3)
endif()
