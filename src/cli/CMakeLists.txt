find_package(CLI11 REQUIRED)
find_package(simdjson REQUIRED)
find_package(tomlplusplus REQUIRED)

# A library, so that the fuzzers can link it.
file(GLOB readers CONFIGURE_DEPENDS
  records/*.cpp config_file.cpp data/resume_note.cpp followers/month_counts.cpp shell/files.cpp shell/text.cpp)
add_library(tidemark_records STATIC ${readers})
target_link_libraries(tidemark_records PUBLIC
  tidemark_text tidemark_replica tidemark_io spdlog::spdlog simdjson::simdjson csv tomlplusplus::tomlplusplus)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
list(REMOVE_ITEM sources ${readers})
add_executable(tidemark ${sources})
add_dependencies(tidemark tidemark-bench)
target_compile_definitions(tidemark PRIVATE TIDEMARK_VERSION="${PROJECT_VERSION}")
target_link_libraries(tidemark PRIVATE
  tidemark_client tidemark_etcd tidemark_server tidemark_text tidemark_net tidemark_node spdlog::spdlog
  tidemark_archive tidemark_local_store tidemark_records CLI11::CLI11 Boost::headers)
# g++ warns if it inlines this file's operator delete.
set_source_files_properties(large_allocations.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
