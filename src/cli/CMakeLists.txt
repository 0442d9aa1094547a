find_package(CLI11 REQUIRED)
find_package(simdjson REQUIRED)
find_package(tomlplusplus REQUIRED)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_executable(tidemark ${sources})
add_dependencies(tidemark tidemark-bench)
target_compile_definitions(tidemark PRIVATE TIDEMARK_VERSION="${PROJECT_VERSION}")
target_link_libraries(tidemark PRIVATE
  tidemark_client tidemark_etcd tidemark_server tidemark_text tidemark_net tidemark_node spdlog::spdlog
  CLI11::CLI11 Boost::headers simdjson::simdjson tomlplusplus::tomlplusplus csv)
