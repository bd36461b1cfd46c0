cmake_minimum_required(VERSION 3.15)
project(jigsaw-robot VERSION 0.7.0 LANGUAGES C)
include(GNUInstallDirs)

# It is static unless BUILD_SHARED_LIBS is on.
add_library(jigsaw-robot forks.c link.c outbox.c source.c text.c)
add_library(jigsaw::robot ALIAS jigsaw-robot)
target_compile_features(jigsaw-robot PRIVATE c_std_11)
target_compile_definitions(jigsaw-robot PRIVATE _DEFAULT_SOURCE)
# So that an action ends also if it throws a C++ exception.
target_compile_options(jigsaw-robot PRIVATE -fexceptions)
target_include_directories(jigsaw-robot PUBLIC
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
set_target_properties(jigsaw-robot PROPERTIES
  C_VISIBILITY_PRESET hidden POSITION_INDEPENDENT_CODE ON EXPORT_NAME robot
  VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})

# Its paths start at the file's own folder, so they hold for any prefix that is given later.
file(RELATIVE_PATH headers_from_libraries ${CMAKE_INSTALL_FULL_LIBDIR} ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(jigsaw-robot.pc.in jigsaw-robot.pc @ONLY)

install(TARGETS jigsaw-robot EXPORT jigsaw-robot-config)
install(FILES include/jigsaw_robot.h TYPE INCLUDE)
install(EXPORT jigsaw-robot-config NAMESPACE jigsaw:: DESTINATION ${CMAKE_INSTALL_LIBDIR}/cmake/jigsaw-robot)
install(FILES ${PROJECT_BINARY_DIR}/jigsaw-robot.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
