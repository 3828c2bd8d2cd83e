/** Decodes, merges and verifies saved files. It runs in the worker process, and never inside a node. */
@NullMarked
package io.schemafence.plugin.worker;

import org.jspecify.annotations.NullMarked;
