/** Change detection, packing and upload of one snapshot. */
@NullMarked
package io.schemafence.agent.upload;

import org.jspecify.annotations.NullMarked;
