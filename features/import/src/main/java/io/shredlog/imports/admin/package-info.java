/** The operator's commands, which plan, begin, promote and finish imports. */
package io.shredlog.imports.admin;
