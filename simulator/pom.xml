<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.shredlog</groupId><artifactId>shredlog</artifactId><version>0.2.0-SNAPSHOT</version></parent>
  <artifactId>shredlog-simulator</artifactId>
  <description>The runtime on one thread, with a seeded clock, disk and network.</description>

  <dependencies>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-runtime</artifactId><version>${project.version}</version></dependency>
  </dependencies>
</project>
