# Builds against an installed rankcast: cmake -B build -DCMAKE_PREFIX_PATH=PREFIX && cmake --build build
cmake_minimum_required(VERSION 3.16)
project(launcher LANGUAGES C CXX)

if(NOT TARGET rankcast::rankcast)
  find_package(rankcast 0.1 REQUIRED)
endif()

add_executable(launcher launcher.cpp)
target_compile_features(launcher PRIVATE cxx_std_17)
target_link_libraries(launcher PRIVATE rankcast::rankcast)

add_executable(launcher_c launcher.c)
target_link_libraries(launcher_c PRIVATE rankcast::rankcast)

add_executable(launcher_static launcher.c)
target_link_libraries(launcher_static PRIVATE rankcast::static)
