/** A node's threads for the imports of one source, which copy, compare and watch it. */
package io.shredlog.imports.work;
