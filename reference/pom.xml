<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>com.tallyhook.almanac</groupId><artifactId>almanac</artifactId><version>0.4.0</version></parent>
  <artifactId>almanac-reference</artifactId>

  <!-- It judges the product, so it must never depend on any part of it. Only tests and the checker use it. -->
  <dependencies>
    <dependency><groupId>tools.jackson.core</groupId><artifactId>jackson-databind</artifactId></dependency>
    <dependency><groupId>org.junit.jupiter</groupId><artifactId>junit-jupiter-api</artifactId><scope>provided</scope></dependency>
  </dependencies>
</project>
