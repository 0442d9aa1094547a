# Also for `tidemark restore`.
add_library(tidemark_local_store STATIC departures.cpp local_store.cpp)
target_link_libraries(tidemark_local_store PUBLIC tidemark_store tidemark_history)

# Shared, so that its users need none of the libraries that the store is built with.
add_library(tidemark_library SHARED commit_groups.cpp database.cpp)
set_target_properties(tidemark_library PROPERTIES
  OUTPUT_NAME tidemark EXPORT_NAME tidemark
  VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})
target_sources(tidemark_library PUBLIC FILE_SET HEADERS
  BASE_DIRS ${PROJECT_SOURCE_DIR}/include FILES ${PROJECT_SOURCE_DIR}/include/tidemark/database.h)
target_include_directories(tidemark_library INTERFACE $<INSTALL_INTERFACE:include>)
target_compile_features(tidemark_library INTERFACE cxx_std_17)
target_link_libraries(tidemark_library PRIVATE tidemark_local_store)
# Its spare threads outlive any dlclose.
target_link_options(tidemark_library PRIVATE LINKER:-z,nodelete)
