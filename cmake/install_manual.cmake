# Runs when installing, after the manual has been copied. `program` is the path of the built tidemark.
set(share $ENV{DESTDIR}${CMAKE_INSTALL_PREFIX}/share)

# The journal stays in the source, so links to it become plain text.
file(GLOB_RECURSE pages ${share}/doc/tidemark/*.md)
foreach(page IN LISTS pages)
  file(READ ${page} text)
  string(REGEX REPLACE "\\[([^][]*)\\]\\([./]*journal(/[^)]*)?\\)" "\\1" text "${text}")
  file(WRITE ${page} "${text}")
endforeach()

set(man_page ${share}/man/man1/tidemark.1.gz)
file(MAKE_DIRECTORY ${share}/man/man1)
execute_process(COMMAND ${CMAKE_CURRENT_LIST_DIR}/../packaging/write-man-page ${program} COMMAND gzip -9n
  OUTPUT_FILE ${man_page} COMMAND_ERROR_IS_FATAL ANY)
file(CHMOD ${man_page} PERMISSIONS OWNER_READ OWNER_WRITE GROUP_READ WORLD_READ)
list(APPEND CMAKE_INSTALL_MANIFEST_FILES ${CMAKE_INSTALL_PREFIX}/share/man/man1/tidemark.1.gz)
