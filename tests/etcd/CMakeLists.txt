add_executable(etcd_probe probe.cpp)
target_link_libraries(etcd_probe PRIVATE tidemark_etcd)
