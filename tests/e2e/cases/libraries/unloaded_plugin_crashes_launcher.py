"""Detects this fault: a launcher crashes after it has unloaded a plug-in that links librankcast.a.

A worker thread loads a C plug-in, which fetches a name and destroys the fetch. The thread then calls
dlclose() and ends. The plug-in is built with CMake's flags for rankcast::static.

Expected: the launcher exits 0. CONTROL=1 links the plug-in to librankcast.so.
"""

import os
import subprocess

from client_library import get_build_directory
from harness import report_result, require_condition
from tree_network import NAME_PREFIX, TreeNetwork, generate_bytes

PLUGIN_SOURCE = r"""
#include <rankcast/rankcast.h>

int fetch_name(const char* name, const char* router) {
  const char* paths[] = {router, NULL};
  const char* keys[] = {"keys/publisher.pub", NULL};
  rankcast_options options = RANKCAST_OPTIONS_INITIALIZER;
  options.name = name;
  options.output_path = "game";
  options.paths = paths;
  options.trusted_key_files = keys;
  rankcast_fetch* fetch;
  rankcast_status status = rankcast_start_fetch(&options, &fetch);
  if (status == RANKCAST_OK) status = rankcast_wait_for_fetch(fetch, -1);
  rankcast_destroy_fetch(fetch);
  return status;
}
"""
LAUNCHER_SOURCE = r"""
#include <dlfcn.h>
#include <pthread.h>
#include <stdio.h>

static void* run_plugin(void* data) {
  char** arguments = data;
  void* plugin = dlopen("./plugin.so", RTLD_NOW);
  int (*fetch_name)(const char*, const char*) = dlsym(plugin, "fetch_name");
  dprintf(1, "%d\n", fetch_name(arguments[1], arguments[2]));
  dlclose(plugin);
  return NULL;
}

int main(int argument_count, char** arguments) {
  pthread_t thread;
  pthread_create(&thread, NULL, run_plugin, arguments);
  return pthread_join(thread, NULL);
}
"""


def compile_source(source, arguments):
    subprocess.run(["gcc", "-xc", "-", "-xnone", "-pthread", *arguments], input=source, text=True, check=True)


trees = TreeNetwork()
trees.publish_tree("1.0", {"asset": generate_bytes(1)})
directory = get_build_directory() / "lib"
library_arguments = ([f"-L{directory}", f"-Wl,-rpath,{directory}", "-lrankcast"] if os.environ.get("CONTROL")
                     else [directory / "librankcast.a", "-lstdc++", "-lm"])
compile_source(PLUGIN_SOURCE, ["-shared", "-fPIC", f"-I{directory.parents[1]}/include", *library_arguments,
                               "-o", "plugin.so"])
compile_source(LAUNCHER_SOURCE, ["-o", "launcher"])
run = subprocess.run(["./launcher", f"{NAME_PREFIX}/1.0", str(trees.router)], stdout=subprocess.PIPE,
                     text=True, timeout=20)
require_condition(run.stdout == "0\n", f"expected status 0 of the fetch, got {run.stdout!r}")
report_result(run.returncode == 0, f"expected exit 0 of the launcher, got {run.returncode}")
