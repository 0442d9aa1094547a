tidemark_layer(bench tidemark_archive tidemark_client tidemark_etcd tidemark_io tidemark_resp tidemark_text tidemark_workload Boost::headers)

# A program of its own, which `tidemark bench` starts.
add_executable(tidemark-bench main.cpp)
target_link_libraries(tidemark-bench PRIVATE tidemark_bench)
